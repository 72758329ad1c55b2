//! Evidence that a client receives datagrams at its source address, and of when it may return.

use std::{
    hash::{Hash, Hasher},
    net::SocketAddr,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

/// The time after its creation at which a cookie expires.
pub const COOKIE_LIFETIME: Duration = Duration::from_secs(60);
/// The time after its due time at which a ticket expires. It covers a suspension of the app.
pub const TICKET_LIFETIME: Duration = Duration::from_secs(300);
/// The longest wait that a ticket can state.
pub const MAXIMUM_WAIT: Duration = Duration::from_secs(900);

const TICK_MILLISECONDS: u64 = 10;
const TIME_BITS: u32 = 17;
const SERIAL_BITS: u32 = 12;
const TIME_MASK: u64 = (1 << TIME_BITS) - 1;
const _: () = assert!(convert_to_ticks(MAXIMUM_WAIT) + convert_to_ticks(TICKET_LIFETIME) < TIME_MASK);

/// [`CookieFields`] in 32 bits, and 32 bits of SipHash-2-4 of those and an address. It is opaque to a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cookie(pub(crate) [u8; 8]);

/// The reply that carried a cookie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CookieKind {
    /// A claim or an attestation. It is bound to the port too, unlike the next four: a NAT can change the port during a wait.
    Claim,
    /// A hello reply without a wait, or an admitted connection's.
    Hello,
    /// Like [`Self::Hello`], for a client whose booking also covers other clients, which got their tickets without one.
    Sample,
    /// A reply with a wait.
    Ticket,
    /// A reply with a wait, to a ticket that was due.
    SecondTicket,
    /// Like [`Self::Claim`], for a listed monitor. Its requests never wait.
    Monitor,
}

/// What a node states in a cookie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CookieFields {
    /// The reply that carried it.
    pub kind: CookieKind,
    /// The due time of a ticket, or else the time of creation. A cookie rounds it down to 10 ms.
    pub time: Duration,
    /// Distinguishes the clients of one address. A cookie has its lowest 12 bits.
    pub serial: u16,
}

/// A node's secret for its cookies. It must be random, and new at each start.
#[derive(Clone, Copy)]
pub struct CookieKey(pub [u8; 16]);

const fn convert_to_ticks(time: Duration) -> u64 {
    time.as_millis() as u64 / TICK_MILLISECONDS
}

impl CookieKind {
    const ALL: [Self; 6] =
        [Self::Claim, Self::Hello, Self::Sample, Self::Ticket, Self::SecondTicket, Self::Monitor];

    /// Returns whether the cookie came with a wait.
    pub fn is_ticket(self) -> bool {
        matches!(self, Self::Ticket | Self::SecondTicket)
    }
}

impl Cookie {
    fn get_header(self) -> u32 {
        (u64::from_be_bytes(self.0) >> 32) as u32
    }

    /// Returns the kind that it states, without any check.
    pub fn get_unverified_kind(self) -> Option<CookieKind> {
        CookieKind::ALL.get((self.get_header() >> (TIME_BITS + SERIAL_BITS)) as usize).copied()
    }
}

impl CookieKey {
    /// Returns the cookie with `fields` for the client at `address`.
    pub fn create_cookie(&self, fields: CookieFields, address: SocketAddr) -> Cookie {
        let ticks = convert_to_ticks(fields.time);
        let header = (fields.kind as u64) << (TIME_BITS + SERIAL_BITS)
            | (ticks & TIME_MASK) << SERIAL_BITS
            | (u64::from(fields.serial) % (1 << SERIAL_BITS));
        let port =
            if matches!(fields.kind, CookieKind::Claim | CookieKind::Monitor) { address.port() } else { 0 };
        let mut hasher = SipHasher24::new_with_key(&self.0);
        (header, ticks, address.ip().to_canonical(), port).hash(&mut hasher);
        Cookie((header << 32 | hasher.finish() >> 32).to_be_bytes())
    }

    /// Returns `None` unless this key created `cookie` for `address`, and it has not expired at `now`.
    pub fn read_cookie(&self, cookie: Cookie, address: SocketAddr, now: Duration) -> Option<CookieFields> {
        let (kind, header) = (cookie.get_unverified_kind()?, cookie.get_header());
        let lifetime = if kind.is_ticket() { TICKET_LIFETIME } else { COOKIE_LIFETIME };
        let earliest_ticks = (convert_to_ticks(now) + 1).saturating_sub(convert_to_ticks(lifetime));
        let offset = u64::from(header >> SERIAL_BITS).wrapping_sub(earliest_ticks) & TIME_MASK;
        let time = Duration::from_millis((earliest_ticks + offset) * TICK_MILLISECONDS);
        let fields = CookieFields { kind, time, serial: (header % (1 << SERIAL_BITS)) as u16 };
        // One comparison of integers takes constant time.
        (u64::from_be_bytes(self.create_cookie(fields, address).0) == u64::from_be_bytes(cookie.0))
            .then_some(fields)
    }
}
