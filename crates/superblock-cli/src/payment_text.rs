//! The status of a payment as text for a person.

use indicatif::HumanCount;
use superblock_client::{Confirmation, Payment, PaymentStatus, SendStatus, SentPayment, SyncReport};

/// Returns one line that starts with the id.
pub fn describe_listed_payment(payment: &Payment, sync: &SyncReport) -> String {
    format!("{}: {}\n", payment.id, describe_payment(payment, sync))
}

pub fn describe_payment(payment: &Payment, sync: &SyncReport) -> String {
    match payment.confirmation {
        Some(Confirmation { block, confirmation_count, proof_byte_count, .. }) => format!(
            "Confirmed in block {} at height {}. Confirmations: {}.{}",
            block.hash,
            HumanCount(block.height),
            HumanCount(confirmation_count),
            if proof_byte_count > 0 {
                format!(" The proof has {proof_byte_count} bytes.")
            } else {
                String::new()
            }
        ),
        None if sync.result.is_err() => "Unknown: there is no verified chain to check against.".to_owned(),
        None if payment.status == PaymentStatus::Pending => {
            "Pending: a peer has the transaction in its pool, or in a block with too little work. This is no proof.".to_owned()
        }
        None if payment.status == PaymentStatus::Unknown => {
            let Payment { answered_peer_count, asked_peer_count, .. } = *payment;
            if 2 * answered_peer_count > asked_peer_count {
                "Unknown: no answer proved the transaction, and too few peers on the verified tip denied it.".to_owned()
            } else {
                format!("Unknown: only {answered_peer_count} of {asked_peer_count} peers answered.")
            }
        }
        None => format!(
            "Unconfirmed: {} of {} peers answered, and none proved the transaction. This does not prove that it is absent.",
            payment.answered_peer_count, payment.asked_peer_count
        ),
    }
}

pub fn describe_send_status(status: SendStatus) -> &'static str {
    match status {
        SendStatus::NotSent => "Not sent: it did not leave this machine",
        SendStatus::Unknown => "Unknown: no peer says that it has it, but it can be mined",
        SendStatus::Pending => {
            "Pending: a peer says that it has it, or its block has too little work for a confirmation"
        }
        SendStatus::Confirmed => "Confirmed",
        SendStatus::Orphaned => "Orphaned: its block was replaced, and it can be mined again",
    }
}

/// Returns one line about a stored send.
pub fn describe_send(send: &SentPayment) -> String {
    let details = send.block.zip(send.confirmation_count).map_or_else(String::new, |(block, count)| {
        let stability = if send.is_stable { ", stable" } else { "" };
        format!(" at height {}{stability}. Confirmations: {}", HumanCount(block.height), HumanCount(count))
    });
    format!("Send {}: {}{details}.", send.id, describe_send_status(send.status))
}
