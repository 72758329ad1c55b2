//! The sends and confirmations of a load, through the wallet's own calls.

use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use superblock_chain::{BlockReference, ChainView, Hash};
use superblock_checker::recording::{PaymentCall, PaymentRecord, Record, get_unix_micros};
use superblock_client::{Client, ClientOptions};
use superblock_testkit::generator::PAYMENT_INTERVAL;
use superblock_wire::NetworkFile;

use super::{ClientGroup, client::GroupContext};

const TRANSACTION_BYTES: usize = 250;
/// The payments of the history that a group confirms.
const PAYMENT_COUNT: usize = 4096;

/// What the confirming clients of one group share.
#[derive(Default)]
pub(super) struct Confirmations {
    payments: Vec<(Hash, BlockReference)>,
    /// Wallets that have synced before, and are in no call.
    idle_wallets: Mutex<Vec<Client>>,
}

impl Confirmations {
    /// Draws payments from the older half of `chain`, which a run's reorgs do not replace.
    pub(super) fn new(
        chain: Option<&Arc<dyn ChainView>>,
        group: &ClientGroup,
        random: &mut impl Rng,
    ) -> anyhow::Result<Self> {
        let mut confirmations = Self::default();
        if group.confirm_share > 0.0 {
            let chain = chain.context("confirm_share needs --chain, whose payments the clients confirm")?;
            for _ in 0..PAYMENT_COUNT {
                let height =
                    random.random_range(0..=chain.tip_height() / 2 / PAYMENT_INTERVAL) * PAYMENT_INTERVAL;
                let block = chain.read_record(height)?.to_reference();
                confirmations.payments.extend(
                    chain.read_transactions(height)?.first().map(|payment| (payment.compute_id(), block)),
                );
            }
            confirmations
                .payments
                .first()
                .context("confirm_share needs payments in the older half of the chain")?;
        }
        Ok(confirmations)
    }
}

impl GroupContext {
    fn create_wallet(&self, random: &mut Pcg64Mcg) -> Client {
        let network = NetworkFile { publisher: None, ..self.draw_network(random) };
        let (link, sync) = self.draw_client_settings(true, random);
        let environment = self.create_environment(link, random.random());
        let options = ClientOptions { environment, sync, ..ClientOptions::default() };
        Client::new(network, None, options).expect("the wallet has peers and no state file")
    }

    /// Sends a new transaction from a new wallet.
    pub(super) async fn run_send(&self, scheduled_us: u64, random: &mut Pcg64Mcg) {
        let mut bytes = format!("load {} payment {}", self.load.id, random.random::<u64>()).into_bytes();
        bytes.resize(TRANSACTION_BYTES, b' ');
        let report = self.create_wallet(random).send(&bytes, self.settings.timeout).await;
        let is_accepted = report.is_ok_and(|report| report.accepted_peer_count > 0);
        self.record_payment(scheduled_us, PaymentCall::Send { is_accepted });
    }

    /// Syncs, and confirms a payment of the history.
    pub(super) async fn run_confirmation(&self, scheduled_us: u64, random: &mut Pcg64Mcg) {
        let Confirmations { payments, idle_wallets } = &self.confirmations;
        let (id, expected_block) = *payments.choose(random).expect("a group that confirms has payments");
        let wallet = idle_wallets.lock().pop();
        let wallet = wallet.unwrap_or_else(|| self.create_wallet(random));
        let report = wallet.confirm(id, self.settings.timeout).await;
        let block = report.ok().and_then(|report| report.confirmation).map(|confirmation| confirmation.block);
        idle_wallets.lock().push(wallet);
        self.record_payment(scheduled_us, PaymentCall::Confirm { block, expected_block });
    }

    fn record_payment(&self, scheduled_us: u64, call: PaymentCall) {
        let (end_us, timeout_us) = (get_unix_micros(), self.settings.timeout.as_micros() as u64);
        self.load.recorder.write_record(&Record::Payment(PaymentRecord {
            scheduled_us,
            end_us,
            timeout_us,
            call,
        }));
    }
}
