//! The results of the wallet API and their JSON form.

mod payment;
mod progress;
mod send;
mod sync;

pub use payment::{BlockCheck, BlocksReport, FollowUpdate, PaymentReport, PaymentsReport};
pub use progress::{NetworkFailure, Phase, Progress};
pub use send::{Refusal, SendReport};
pub(crate) use sync::draw_retry_delay;
pub use sync::{Carrier, PeerSummary, StoredTip, SyncReport, VerifiedTip};
