//! The order of the sources in `nsswitch.conf`. `getaddrinfo` reports only the status of the last one that it asks.

use std::io;

/// Returns the text of the file at `path`. The C library accepts any encoding.
pub(super) fn read_system_file(path: impl AsRef<std::path::Path>) -> io::Result<String> {
    decode_system_file(std::fs::read(path))
}

/// A missing or forbidden file is empty for the C library too. A lack of resources shows nothing about the file.
fn decode_system_file(result: io::Result<Vec<u8>>) -> io::Result<String> {
    match result {
        Err(error) if super::is_resource_exhaustion(&error) => Err(error),
        result => Ok(String::from_utf8_lossy(&result.unwrap_or_default()).into_owned()),
    }
}

/// The sources of the `hosts` database, without their actions. Those of several lines are concatenated, because the line
/// that applies depends on the version of glibc.
pub(super) struct NameSources(Vec<String>);

impl NameSources {
    pub(super) fn read_configuration() -> io::Result<Self> {
        Ok(Self::parse_configuration(&read_system_file("/etc/nsswitch.conf")?))
    }

    fn parse_configuration(text: &str) -> Self {
        let lines = text.lines().filter_map(|line| line.split('#').next()?.trim().strip_prefix("hosts:"));
        let mut lines = Vec::from_iter(lines.map(str::trim));
        lines.dedup();
        let words = lines.iter().flat_map(|line| line.split(['[', ']'])).flat_map(str::split_whitespace);
        Self(words.filter(|word| !word.contains('=')).map(String::from).collect())
    }

    /// Returns the sources before and after `dns`, or without that source, `resolve`.
    fn split_at_dns(&self) -> Option<(&[String], &[String])> {
        let find_source = |name| self.0.iter().position(|source| source == name);
        let index = find_source("dns").or_else(|| find_source("resolve"))?;
        Some((&self.0[..index], &self.0[index + 1..]))
    }

    /// Returns whether a source such as `mymachines` can answer a name without a dot before DNS does.
    pub(super) fn has_local_source(&self) -> bool {
        let mut sources = self.0.iter().take_while(|source| *source != "dns");
        sources.any(|source| source != "files" && !source.starts_with("mdns"))
    }

    /// Returns whether a name in the hosts file has no further addresses in DNS.
    pub(super) fn prefers_hosts_file(&self) -> bool {
        self.split_at_dns().is_none_or(|(_, later)| !later.iter().any(|source| source == "files"))
    }

    /// Returns whether a later source can report `name` as missing after DNS has failed.
    #[cfg(any(test, all(target_os = "linux", target_env = "gnu")))]
    pub(super) fn may_hide_dns_failure(&self, name: &str) -> bool {
        self.split_at_dns().is_some_and(|(earlier, later)| {
            let domain = name.trim_end_matches('.').split_once('.').unwrap_or_default().1;
            let is_multicast = domain == "local" && earlier.iter().any(|source| source.starts_with("mdns"));
            !later.is_empty() && !is_multicast
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_after_resolve_or_in_a_second_line_hides_a_failure() {
        for text in ["hosts: files resolve myhostname", "hosts: files dns\nhosts: files dns myhostname"] {
            assert!(NameSources::parse_configuration(text).may_hide_dns_failure("node.test"), "{text}");
        }
    }

    #[test]
    fn a_lack_of_descriptors_is_an_error_and_a_missing_file_is_empty() {
        let decode_error = |code| decode_system_file(Err(io::Error::from_raw_os_error(code))).ok();
        assert_eq!(decode_error(libc::EMFILE), None, "T61: the failed read counted as an empty file");
        assert_eq!(decode_error(libc::ENOENT), Some(String::new()));
    }

    #[test]
    fn a_file_with_a_latin_1_comment_keeps_its_entries() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, b"# ge\xe4ndert\nhosts: files dns myhostname\n").unwrap();
        assert!(
            NameSources::parse_configuration(&read_system_file(&file).unwrap())
                .may_hide_dns_failure("node.test")
        );
    }

    #[test]
    fn a_repeated_line_changes_nothing_and_only_other_sources_than_files_are_local() {
        let sources = NameSources::parse_configuration("hosts: files dns\nhosts: files dns");
        assert!(sources.prefers_hosts_file() && !sources.has_local_source());
        assert!(NameSources::parse_configuration("hosts: files mymachines dns").has_local_source());
    }

    #[test]
    fn only_a_source_after_dns_hides_its_failure() {
        for (line, name, expected) in [
            ("files dns myhostname", "node.test", true),
            ("dns files", "node.local", true),
            ("files dns [NOTFOUND=return] # myhostname", "node.test", false),
            ("files myhostname", "node.test", false),
            ("files mdns4_minimal [NOTFOUND=return] dns myhostname", "node.local.", false),
            ("files mdns4_minimal [NOTFOUND=return] dns myhostname", "node.cluster.local.", true),
        ] {
            let sources = NameSources::parse_configuration(&format!("passwd: files\nhosts:\t{line}\n"));
            assert_eq!(sources.may_hide_dns_failure(name), expected, "{line}");
            assert_eq!(sources.prefers_hosts_file(), line.starts_with("files"), "{line}");
        }
    }
}
