//! What a network file records about its publishers. These are comments, because wallets refuse a file with an unknown key.

use superblock_wire::{SigningKey, TextFile};

pub const COMMENT_PREFIX: &str = "# earlier publisher: ";
const SIGNER_PREFIX: &str = "# signer of the last list: ";

pub struct PublisherHistory {
    /// In the order in which they were the publisher.
    earlier_keys: Vec<SigningKey>,
    /// The key of the list from which the file has its peers. Unlike `publisher`, it is known to have been in use.
    pub list_signer: Option<SigningKey>,
}

impl PublisherHistory {
    pub fn parse(file: &TextFile) -> Self {
        let parse_keys = |prefix| {
            file.get_trimmed_text()
                .lines()
                .filter_map(move |line| line.strip_prefix(prefix)?.trim().parse().ok())
        };
        Self {
            earlier_keys: parse_keys(COMMENT_PREFIX).collect(),
            list_signer: parse_keys(SIGNER_PREFIX).next(),
        }
    }

    pub fn contains(&self, key: &SigningKey) -> bool {
        self.earlier_keys.contains(key)
    }

    /// A return to an earlier key undoes the changes since then.
    pub fn record_change(&mut self, old_key: Option<SigningKey>, new_key: Option<SigningKey>) {
        self.earlier_keys.extend(old_key);
        if let Some(index) = self.earlier_keys.iter().position(|key| Some(*key) == new_key) {
            self.earlier_keys.truncate(index);
        }
    }

    pub fn format_comments(&self) -> String {
        let earlier_lines = self.earlier_keys.iter().map(|key| format!("{COMMENT_PREFIX}{key}\n"));
        earlier_lines.chain(self.list_signer.map(|key| format!("{SIGNER_PREFIX}{key}\n"))).collect()
    }
}
