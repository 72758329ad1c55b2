//! The results of the wallet API and their JSON form.

mod payment;
mod send;
mod sync;

pub use payment::{BlockCheck, BlocksReport, FollowUpdate, PaymentReport, PaymentsReport};
pub use send::{Refusal, SendReport};
pub(crate) use sync::draw_retry_delay;
pub use sync::{Carrier, NetworkFailure, PeerSummary, Phase, Progress, StoredTip, SyncReport, VerifiedTip};
