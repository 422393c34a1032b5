//! Compares a topology with the protocol that its nodes run.

use std::collections::BTreeMap;

use pavane_core::{Membership, Parameters, System};
use toml::de::{DeTable, DeValue};

use super::{ConfigError, ParameterValue, SettingsOverrides, Topology};

/// Returns the line, from 1, of the value at `path` in the TOML `text`, or of its closest enclosing
/// table if it is omitted. `path` holds table keys and array indices, separated by dots.
pub fn find_toml_line(text: &str, path: &str) -> usize {
    let root = DeTable::parse(text).map(toml::Spanned::into_inner);
    let root = DeValue::Table(root.unwrap_or_default());
    let (mut value, mut remaining_path, mut offset) = (&root, path, 0);
    loop {
        // A quoted key may contain dots.
        let (segment, rest) = match value.get(remaining_path) {
            Some(_) => (remaining_path, ""),
            None => remaining_path
                .split_once('.')
                .unwrap_or((remaining_path, "")),
        };
        let child = value.get(segment);
        let Some(child) = child.or_else(|| value.get(segment.parse::<usize>().ok()?)) else {
            return text[..offset].matches('\n').count() + 1;
        };
        (value, remaining_path, offset) = (child.get_ref(), rest, child.span().start);
    }
}

impl Topology {
    /// Verifies that `system` has the node kinds and parameters that the topology names, that no
    /// single role gets several members, and that no required role gets none.
    pub fn validate_protocol(&self, system: &System) -> Result<(), ConfigError> {
        self.find_mismatch(system).map_err(|(path, message)| {
            let text = std::fs::read_to_string(&self.path).unwrap_or_default();
            ConfigError::InvalidLine {
                path: self.path.clone(),
                line: find_toml_line(text.trim_start_matches('\u{feff}'), &path),
                message,
            }
        })
    }

    /// Fails with the path of the first mistake, as for [`find_toml_line`], and its cause.
    fn find_mismatch(&self, system: &System) -> Result<(), (String, String)> {
        let validate_parameters = |table: &str, values: &BTreeMap<String, ParameterValue>| {
            values.iter().try_for_each(|(name, &value)| {
                let parameters = Parameters([(name.clone(), value.into())].into());
                let result = system.validate_cluster_parameters(&parameters);
                result.map_err(|message| (format!("{table}.{name}"), message))
            })
        };
        let validate_limits = |table: &str, settings: &SettingsOverrides| {
            (settings.validate_limits())
                .map_err(|(name, message)| (format!("{table}.{name}"), message))
        };
        validate_limits("runtime", &self.runtime)?;
        let mut sizes = Vec::new();
        for (index, group) in self.groups.iter().enumerate() {
            let size = (group.kind.as_str(), group.replicas.unwrap_or(1) as usize);
            sizes.extend(std::iter::repeat_n(size, group.count as usize));
            let membership = Membership::new(system, &sizes)
                .map_err(|message| (format!("group.{index}.kind"), message))?;
            let is_unreplicated = (membership.list_groups().last())
                .is_some_and(|last| last.kind.name == group.kind && !last.kind.is_replicated());
            if group.witnesses > 0 && is_unreplicated {
                let message = format!(
                    "kind `{}` has no `replicated` role, so it cannot have `witnesses`",
                    group.kind
                );
                return Err((format!("group.{index}.witnesses"), message));
            }
            validate_limits(&format!("group.{index}.runtime"), &group.runtime)?;
            validate_parameters(&format!("group.{index}.parameters"), &group.parameters)?;
        }
        Membership::new(system, &sizes)
            .and_then(|membership| membership.verify_required_roles(system))
            .map_err(|message| ("group".to_owned(), message))?;
        validate_parameters("parameters", &self.parameters)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_is_found_for_dotted_quoted_and_omitted_keys() {
        let text = "[[group]]\nkind = 'a'\n[[group]]\nkind = 'b'\n\
                    [parameters]\nRole.first = 1\nRole.second = 2\n'Other.third' = 3\n";
        let paths = [
            "group.1.kind",
            "group.1.count",
            "parameters.Role.second",
            "parameters.Other.third",
            "tls",
        ];
        assert_eq!(
            paths.map(|path| find_toml_line(text, path)),
            [4, 3, 7, 8, 1]
        );
    }
}
