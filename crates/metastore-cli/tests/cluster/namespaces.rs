//! Machines in network namespaces, joined by a router in a further one. It needs root.

use std::fs::File;
use std::os::fd::AsFd;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::support::expect_success;

static NETWORK_COUNT: AtomicUsize = AtomicUsize::new(0);

/// The namespaces are deleted on drop.
pub struct Network {
    router_name: String,
    machine_count: usize,
}

fn run_ip(arguments: &str) {
    let output = Command::new("ip").args(arguments.split(' ')).output();
    expect_success(output.expect("this test needs `ip`, from iproute2"));
}

pub fn get_host(machine_index: usize) -> String {
    format!("10.77.{machine_index}.2")
}

impl Network {
    /// Creates the namespaces, and moves the calling thread to the router, which reaches all machines.
    pub fn create_and_enter(machine_count: usize) -> Self {
        let network = Self {
            router_name: format!(
                "pavane-{}-{}",
                std::process::id(),
                NETWORK_COUNT.fetch_add(1, Ordering::Relaxed)
            ),
            machine_count,
        };
        run_ip(&format!("netns add {}", network.router_name));
        let file = File::open(format!("/run/netns/{}", network.router_name)).unwrap();
        move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
        std::fs::write("/proc/sys/net/ipv4/ip_forward", "1").unwrap();
        run_ip("link set lo up");
        for index in 0..machine_count {
            let (name, host) = (network.get_name(index), get_host(index));
            for arguments in [
                format!("netns add {name}"),
                format!("link add port{index} type veth peer name eth0 netns {name}"),
                format!("address add 10.77.{index}.1/24 dev port{index}"),
                format!("link set port{index} up"),
                format!("-n {name} address add {host}/24 dev eth0"),
                format!("-n {name} link set eth0 up"),
                format!("-n {name} link set lo up"),
                format!("-n {name} route add default via 10.77.{index}.1"),
            ] {
                run_ip(&arguments);
            }
        }
        network
    }

    fn get_name(&self, machine_index: usize) -> String {
        format!("{}-{machine_index}", self.router_name)
    }

    /// Returns a command that runs `command` on a machine.
    pub fn wrap_command(&self, machine_index: usize, command: &Command) -> Command {
        let mut wrapper = Command::new("ip");
        wrapper.args(["netns", "exec", &self.get_name(machine_index)]);
        wrapper.arg(command.get_program()).args(command.get_args());
        wrapper
    }

    /// Runs `command` on a machine.
    pub fn run_command(&self, machine_index: usize, command: &Command) {
        expect_success(self.wrap_command(machine_index, command).output().unwrap());
    }

    /// Limits what a machine sends to `rate_mbit`.
    pub fn limit_rate(&self, machine_index: usize, rate_mbit: u32) {
        let name = self.get_name(machine_index);
        run_ip(&format!(
            "netns exec {name} tc qdisc replace dev eth0 root tbf rate {rate_mbit}mbit burst 50000 latency 10ms"
        ));
    }

    /// Sets whether the router silently drops the packets from one machine to another.
    pub fn set_dropped(&self, source_index: usize, destination_index: usize, is_dropped: bool) {
        let action = if is_dropped { "add" } else { "del" };
        let [source, destination] = [source_index, destination_index].map(get_host);
        run_ip(&format!(
            "rule {action} from {source} to {destination} blackhole"
        ));
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        let names = (0..self.machine_count).map(|index| self.get_name(index));
        for name in names.chain([self.router_name.clone()]) {
            _ = Command::new("ip").args(["netns", "del", &name]).output();
        }
    }
}
