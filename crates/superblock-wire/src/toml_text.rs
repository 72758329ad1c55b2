//! TOML parsing with a bounded stack depth.

use serde::de::DeserializeOwned;
use toml_parser::{Source, lexer::TokenKind};

/// The limit on nested brackets, and on the parts of a dotted key. The parser recurses once for each
/// table, and the number of nested tables is the product of the two.
const MAXIMUM_NESTING_DEPTH: usize = 8;

pub(crate) struct TomlError {
    /// The byte offset in the text, or 0 if it is unknown.
    pub(crate) offset: usize,
    pub(crate) message: String,
}

fn check_nesting(text: &str) -> Result<(), TomlError> {
    let (mut closing_brackets, mut key_part_count) = (Vec::new(), 1);
    for token in Source::new(text).lex() {
        match token.kind() {
            TokenKind::LeftSquareBracket => closing_brackets.push(TokenKind::RightSquareBracket),
            TokenKind::LeftCurlyBracket => closing_brackets.push(TokenKind::RightCurlyBracket),
            TokenKind::Dot => key_part_count += 1,
            TokenKind::Equals | TokenKind::Comma | TokenKind::Newline => key_part_count = 1,
            kind => _ = closing_brackets.pop_if(|bracket| *bracket == kind),
        }
        if closing_brackets.len().max(key_part_count) > MAXIMUM_NESTING_DEPTH {
            let message =
                format!("brackets or dotted keys exceed the nesting limit of {MAXIMUM_NESTING_DEPTH}");
            return Err(TomlError { offset: token.span().start(), message });
        }
    }
    Ok(())
}

pub(crate) fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, TomlError> {
    check_nesting(text)?;
    toml::from_str(text).map_err(|error| TomlError {
        offset: error.span().unwrap_or_default().start,
        message: error.message().to_owned(),
    })
}
