//! Parses the checker's own flags, in order to forward them to its executable.

use std::ffi::OsString;

use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, FromArgMatches};

/// The arguments of a command line, by the name of their long flag. A positional one has no name.
#[derive(Clone, Debug, Default)]
pub struct Flags(Vec<(Option<String>, Option<OsString>)>);

impl Flags {
    pub fn has_flag(&self, name: &str) -> bool {
        self.0.iter().any(|(flag, _)| flag.as_deref() == Some(name))
    }

    pub fn remove_flag(&mut self, name: &str) {
        self.0.retain(|(flag, _)| flag.as_deref() != Some(name));
    }

    /// Adds a flag, in place of any of the same name.
    pub fn set_flag(&mut self, name: &str, value: Option<&str>) {
        self.remove_flag(name);
        self.add_flag(name, value);
    }

    pub fn add_flag(&mut self, name: &str, value: Option<&str>) {
        self.0
            .push((Some(name.to_owned()), value.map(OsString::from)));
    }

    pub fn add_positional(&mut self, value: impl Into<OsString>) {
        self.0.push((None, Some(value.into())));
    }

    /// Returns the command line. A value that starts with a hyphen stays a value.
    pub fn format_arguments(&self) -> Vec<OsString> {
        let (mut arguments, mut positionals) = (Vec::new(), vec![OsString::from("--")]);
        for (name, value) in &self.0 {
            let Some(name) = name else {
                positionals.extend(value.clone());
                continue;
            };
            let mut argument = OsString::from(format!("--{name}"));
            if let Some(value) = value {
                argument.extend(["=".as_ref(), value.as_os_str()]);
            }
            arguments.push(argument);
        }
        arguments.extend(positionals);
        arguments
    }
}

/// The arguments `A`, both parsed and as they were given.
#[derive(Debug)]
pub struct Forwarded<A> {
    pub flags: Flags,
    pub parsed: A,
}

impl<A: Args> FromArgMatches for Forwarded<A> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let mut flags = Vec::new();
        for argument in A::augment_args(Command::new("")).get_arguments() {
            let (id, name) = (
                argument.get_id().as_str(),
                argument.get_long().map(str::to_owned),
            );
            if matches.value_source(id) != Some(ValueSource::CommandLine) {
                continue;
            }
            if argument.get_action().takes_values() {
                let values = matches.get_raw(id).into_iter().flatten();
                flags.extend(values.map(|value| (name.clone(), Some(value.to_owned()))));
            } else {
                flags.push((name, None));
            }
        }
        Ok(Self {
            flags: Flags(flags),
            parsed: A::from_arg_matches(matches)?,
        })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}

impl<A: Args> Args for Forwarded<A> {
    fn augment_args(command: Command) -> Command {
        A::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        A::augment_args_for_update(command)
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Args)]
    struct Inner {
        path: String,
        #[arg(long)]
        json: bool,
        #[arg(long, default_value_t = 4)]
        threads: u32,
        #[arg(long, short)]
        field: Vec<String>,
    }

    #[derive(Parser)]
    struct Outer {
        #[arg(short)]
        package: String,
        #[command(flatten)]
        inner: Forwarded<Inner>,
    }

    #[test]
    fn only_the_given_inner_flags_are_forwarded() {
        let outer = Outer::parse_from([
            "pavane",
            "-f",
            "a",
            "-p",
            "log",
            "--json",
            "--field=-b",
            "--",
            "-trace",
        ]);
        assert_eq!(
            outer.inner.flags.format_arguments(),
            ["--json", "--field=a", "--field=-b", "--", "-trace"]
        );
        assert!(Outer::try_parse_from(["pavane", "-p", "log", "--threads=many", "trace"]).is_err());
    }
}
