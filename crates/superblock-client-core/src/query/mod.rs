//! The requests outside a sync, without I/O: payments, sends, polls and lists.
//!
//! A `QueryHandler` decides whom to ask what, and a `QueryMachine` runs it. No handler has a rule of its own for
//! repeats, waits or lateness: `Exchanges` passes its requests to the scheduler.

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

pub(crate) use ancestry::ReorgCheck;
pub(crate) use exchanges::{QUERY_TIMEOUT, QuerySetup, SHORT_QUERY_TIMEOUT};
pub(crate) use lists::{ListTrigger, ListUpdate};
pub(crate) use machine::{QueryHandler, QueryMachine, QueryOutcome, Suspended};
pub(crate) use offer::{Offer, OfferRun, UploadPermission};
pub(crate) use peers::QueryPeers;
pub(crate) use poll::{Announcement, Poll};
pub(crate) use scores::{Rival, ScoreFetch};
pub use search::{BlockStatus, Confirmation, Payment, PaymentEvent, PaymentEventKind, PaymentStatus};
pub(crate) use search::{ProvenBlock, Search, SearchRequest, SearchResults, SearchScope};
pub(crate) use send_check::SendCheck;
