//! Three-party authentication, as in OpenID: an identity provider vouches for a user to a service,
//! which never sees the password.
//!
//! It shows the message flow only. Its tokens are counters and its passwords are plain text.

use pavane::checker::prelude::*;
use pavane::prelude::*;

choreography! {
    protocol Authentication;

    role Agent[] {}
    role Service {
        /// The user of each token.
        durable sessions: Table<u64, String>,
    }
    role Provider {
        durable last_token: Cell<u64>,
    }

    node agent { Agent }
    node service { Service }
    node provider { Provider }

    /// Returns a token that the service accepts, or `None` for a wrong password.
    on request log_in(user: String, password: String) -> Option<u64> at agent: Agent {
        let provider: Provider = agent.(context.get_single_member::<Provider>());
        agent.((user, password)) -> provider.credentials: (String, String);
        if provider.(is_password_valid(&credentials.0, &credentials.1)) {
            provider.{ *self.last_token += 1; }
            let service: Service = provider.(context.get_single_member::<Service>());
            provider.((*self.last_token, credentials.0)) -> service.session: (u64, String);
            service.{ self.sessions.insert(session.0, session.1); }
            service.(session.0) -> agent.token: u64;
            return agent.(Some(token));
        }
        return agent.(None);
    }

    /// Returns the user to whom `token` belongs.
    on request identify(token: u64) -> Option<String> at service: Service {
        return service.(self.sessions.get(&token).cloned());
    }
}

fn is_password_valid(user: &str, password: &str) -> bool {
    (user, password) == ("operator", "example")
}

fn require_known_token(_: &mut (), observation: &Observation) -> Result<(), String> {
    match observation.get_response::<identify::Request>() {
        Some((request, None)) => Err(format!("the service does not know token {}", request.token)),
        _ => Ok(()),
    }
}

/// Lists the scenarios that `pavane check` explores.
pub fn list_scenarios() -> Vec<Scenario> {
    let create_login = |user: &str, password: &str| log_in::Request {
        user: user.into(),
        password: password.into(),
    };
    let client = Client::new()
        .send("agent", create_login("operator", "example"))
        .send_after::<log_in::Request, _>("service", |token| {
            Some(identify::Request { token: (*token?)? })
        });
    let scenario = Scenario::new("two-logins")
        .add_nodes(nodes::agent(), 2)
        .add_nodes(nodes::service(), 1)
        .add_nodes(nodes::provider(), 1)
        .add_client(client)
        .add_request("agent", create_login("guest", "example"))
        .allow_restarts("service", 1, &[Disk::Intact])
        .add_monitor("an issued token is accepted", require_known_token)
        .add_node_invariant("only the valid user has a session", |node| {
            node.get_role::<Service>()
                .is_none_or(|service| service.sessions.values().all(|user| user == "operator"))
        })
        .expect_response("an accepted token", |_: &identify::Request, user| {
            user.is_some()
        });
    vec![scenario]
}
