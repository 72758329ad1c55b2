//! The requests outside a sync, without I/O: payments, sends, polls and lists.
//!
//! A [`QueryHandler`] decides whom to ask what, and a [`QueryMachine`] runs it. No handler has a rule of its own for
//! repeats, waits or lateness: [`Exchanges`] passes its requests to the scheduler.

mod ancestry;
mod entry;
mod exchanges;
mod lists;
mod machine;
mod offer;
mod peers;
mod poll;
mod protocol;
mod scores;
mod search;
mod send_check;

pub use ancestry::ReorgCheck;
pub use exchanges::{Answer, Exchanges, QUERY_TIMEOUT, QuerySetup, SHORT_QUERY_TIMEOUT};
pub use lists::{ListSource, ListTrigger, ListUpdate};
pub use machine::{QueryHandler, QueryMachine, QueryOutcome, Suspended};
pub use offer::{Offer, OfferRun, UploadPermission};
pub use peers::QueryPeers;
pub use poll::{Announcement, Poll};
pub use scores::{Rival, ScoreFetch};
pub use search::{
    BlockStatus, Confirmation, Payment, PaymentEvent, PaymentEventKind, PaymentStatus, ProvenBlock, Search,
    SearchRequest, SearchResults, SearchScope,
};
pub use send_check::SendCheck;
