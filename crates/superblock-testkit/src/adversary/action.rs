//! The steps with which a hostile peer answers on a stream.

use std::{mem, time::Duration};

use superblock_wire::{Response, decode};

/// One step of a connection's script. Steps run in order, and requests are answered in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Sends one message.
    Send(Vec<u8>),
    /// Waits before the next step.
    Delay(Duration),
    /// Sends one message's frame in parts.
    Drip {
        /// The message.
        message: Vec<u8>,
        /// The bytes in each part.
        chunk_length: usize,
        /// The time before each part.
        interval: Duration,
    },
    /// Writes bytes to the stream without a frame or encryption.
    SendRaw(Vec<u8>),
    /// Sends one message repeatedly until the client closes the connection. No step follows.
    Flood(Vec<u8>),
    /// Keeps the connection open and never sends again. No step follows.
    StaySilent,
    /// Closes the connection. No step follows.
    Close,
}

impl Action {
    /// Returns the steps that send each of `datagrams` at its delay after the first step.
    pub fn schedule_datagrams(datagrams: impl IntoIterator<Item = (Duration, Vec<u8>)>) -> Vec<Self> {
        let mut elapsed = Duration::ZERO;
        let build_steps = |(delay, datagram): (Duration, _)| {
            let wait = delay.saturating_sub(mem::replace(&mut elapsed, delay));
            (!wait.is_zero()).then_some(Self::Delay(wait)).into_iter().chain([Self::Send(datagram)])
        };
        datagrams.into_iter().flat_map(build_steps).collect()
    }

    /// Returns whether this step sends [`Response::UnknownTip`].
    pub fn is_unknown_tip(&self) -> bool {
        self.get_message().is_some_and(|message| matches!(decode(message), Ok(Response::UnknownTip { .. })))
    }

    /// Returns the message that this step encrypts.
    pub fn get_message(&self) -> Option<&[u8]> {
        match self {
            Self::Send(message) | Self::Drip { message, .. } | Self::Flood(message) => Some(message),
            _ => None,
        }
    }

    /// Returns whether no step can follow this one.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Flood(_) | Self::StaySilent | Self::Close)
    }
}
