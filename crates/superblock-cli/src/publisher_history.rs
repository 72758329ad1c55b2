//! The earlier publishers of a network file. They are comments, because wallets refuse a file with an unknown key.

use superblock_wire::{SigningKey, TextFile};

pub const COMMENT_PREFIX: &str = "# earlier publisher: ";

/// The keys in the order in which they were the publisher.
pub struct PublisherHistory(Vec<SigningKey>);

impl PublisherHistory {
    pub fn parse(file: &TextFile) -> Self {
        let parse_line = |line: &str| line.strip_prefix(COMMENT_PREFIX)?.trim().parse().ok();
        Self(file.get_trimmed_text().lines().filter_map(parse_line).collect())
    }

    pub fn contains(&self, key: &SigningKey) -> bool {
        self.0.contains(key)
    }

    /// A return to an earlier key undoes the changes since then.
    pub fn record_change(&mut self, old_key: Option<SigningKey>, new_key: Option<SigningKey>) {
        self.0.extend(old_key);
        if let Some(index) = self.0.iter().position(|key| Some(*key) == new_key) {
            self.0.truncate(index);
        }
    }

    pub fn format_comments(&self) -> String {
        self.0.iter().map(|key| format!("{COMMENT_PREFIX}{key}\n")).collect()
    }
}
