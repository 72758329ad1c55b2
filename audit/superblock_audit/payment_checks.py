"""The promises about sent and confirmed payments."""

from collections import Counter, defaultdict

from superblock_verifier.consensus import compute_hash

from .block_tree import Block, compute_payload_root
from .evidence import Evidence, Report
from .honest_peers import list_contacts
from .records import SEND_BYTES, Json, encode_payment, get_key
from .relay import DATAGRAM_CHANNEL


class Payloads:
    """The transactions of each honest block that a probe or a final disk had."""

    def __init__(self, evidence: Evidence, report: Report) -> None:
        self.blocks: dict[str, Block] = {}
        self.containing_blocks: dict[str, list[Block]] = defaultdict(list)
        disk_blocks = [block for disk in evidence.records["disk"] for block in disk["blocks"]]
        for record in evidence.records["block"] + disk_blocks:
            if record["hash"] not in self.blocks and (block := evidence.tree.find_block(record)):
                self.blocks[block.hash] = block
                if block.payload_root:
                    is_equal = compute_payload_root(record["transactions"]) == block.payload_root
                    report.check_promise("block_payload", is_equal, record)
                for transaction_id in record["transactions"]:
                    self.containing_blocks[transaction_id].append(block)

    def may_contain(self, block_hash: str, transaction_id: str) -> bool:
        return block_hash not in self.blocks or self.blocks[block_hash] in self.containing_blocks[transaction_id]


def check_payments(evidence: Evidence, report: Report) -> None:
    payloads = Payloads(evidence, report)
    for payment in evidence.records["payment"]:
        expected_id = compute_hash(5, encode_payment(payment["body"])).hex()
        report.check_promise("transaction_id", payment["id"] == expected_id, payment)
    for disk in evidence.records["disk"]:
        counts = Counter(transaction_id for block in disk["blocks"] for transaction_id in block["transactions"])
        repeated_ids = [transaction_id for transaction_id, count in counts.items() if count > 1]
        report.check_promise("transaction_is_mined_once", not repeated_ids, repeated_ids)
    calls: dict[str, list[Json]] = defaultdict(list)
    for call in evidence.records["call"]:
        if "status" in call["sync"]:
            calls[call["wallet"]].append(call)
            check_stored_sends(evidence, report, payloads, call)
            if call["confirmation"]:
                check_confirmation(evidence, report, payloads, call)
    for send in evidence.records["send"]:
        check_send(report, payloads, send, [call for call in calls[send["wallet"]] if call["start"] >= send["end"]])


def has_timely_prover(evidence: Evidence, call: Json, tip: Block) -> bool:
    """Returns whether a timely honest node agreed with `tip`, or had it throughout `call` according to its log."""
    agreed_nodes = {get_key(peer["peer"]) for peer in call["sync"]["peers"] if peer["outcome"] == "agreed"}

    def has_tip(node: str) -> bool:
        states = evidence.list_states(node, call["start"], call["end"])
        return node in agreed_nodes or all(state["hash"] == tip.hash and state["is_ready"] for state in states[1:])

    contacts = list_contacts(evidence, call)
    return any(contacts[node].is_in_time and has_tip(node) for node in contacts.keys() & evidence.honest_nodes)


def check_confirmation(evidence: Evidence, report: Report, payloads: Payloads, call: Json) -> None:
    tree, result, blocks = evidence.tree, call["confirmation"], payloads.containing_blocks[call["transaction_id"]]
    tip = call["sync"]["tip"] and tree.find_block(call["sync"]["tip"])
    allowed_statuses = ["unknown", "not_found", "pending"] if call["sync"]["tip"] else ["unknown"]
    allowed_statuses = ["confirmed"] if result["block"] else allowed_statuses
    report.check_promise("payment_status", result["payment_status"] in allowed_statuses, call)
    if result["block"]:
        block = tree.find_block(result["block"])
        is_on_chain = tree.contains_block(tip, block) if tip else call["sync"]["tip"] and block
        depth = call["sync"]["tip"]["height"] - result["block"]["height"] + 1 if is_on_chain else 0
        # The work that a proof shows for a deep payment is statistical, and limits its count.
        minimum_count = depth if depth <= evidence.network.k else depth // 2
        is_counted = is_on_chain and minimum_count <= result["confirmation_count"] <= depth
        block_hash = result["block"]["hash"]
        is_contained = payloads.may_contain(block_hash, call["transaction_id"])
        report.check_promise("confirmation_is_real", is_counted and is_contained, call)
        report.counts["confirmation counts below the depth"] += result["confirmation_count"] < depth
        report.counts["confirmations in a block whose payload was not recorded"] += block_hash not in payloads.blocks
    if tip and any(tree.contains_block(tip, block) for block in blocks):
        if has_timely_prover(evidence, call, tip):
            report.check_promise("confirmation_not_hidden", result["block"], call)
            report.counts["confirmations expected in the generated history"] += not blocks[0].payload_root
    elif tip and not result["block"]:
        report.counts[f"unconfirmed payments, {'only on another branch' if blocks else 'in no block'}"] += 1


def check_send(report: Report, payloads: Payloads, send: Json, later_calls: list[Json]) -> None:
    """A transaction has left the wallet if one stream carried as many bytes as it has."""
    transaction_id, result = compute_hash(5, encode_payment(send["body"], SEND_BYTES)).hex(), send["result"]
    byte_counts: Counter[tuple[str, int]] = Counter()
    for link in send["links"]:
        for _, event, byte_count, channel in link["packets"]:
            byte_counts[link["node"], channel] += byte_count * (event == "request" and channel != DATAGRAM_CHANNEL)
    is_mined = bool(payloads.containing_blocks[transaction_id])
    has_left = is_mined or max(byte_counts.values(), default=0) >= SEND_BYTES
    listings = [any(stored["id"] == transaction_id for stored in call["stored_sends"]) for call in later_calls]
    status = "killed" if send["is_killed"] else result.get("payment_status")
    if not send["is_killed"]:
        report.check_promise("no_client_error", send["exit_status"] == (0 if status == "pending" else 3), send)
        report.check_promise("transaction_id", result.get("id") == transaction_id, send)
    if status == "not_sent":
        report.check_promise("not_sent_never_left", not has_left and not any(listings), send)
    elif has_left or not send["is_killed"]:
        report.check_promise("send_is_stored", all(listings), send)
    report.counts[f"sends, {status}: {'mined' if is_mined else 'not mined'}"] += 1


def check_stored_sends(evidence: Evidence, report: Report, payloads: Payloads, call: Json) -> None:
    tree = evidence.tree
    confirmed_sends = [send for send in call["stored_sends"] if send["status"] == "confirmed"]
    for send in confirmed_sends:
        is_contained = payloads.may_contain(send["block"]["hash"], send["id"])
        report.check_promise("confirmed_send_is_real", is_contained and tree.has_mined_block(send["block"]), call)
    tip = call["sync"]["tip"] and tree.find_block(call["sync"]["tip"])
    if confirmed_sends and tip and has_timely_prover(evidence, call, tip):
        for block in (send["block"] for send in confirmed_sends):
            is_kept = block["height"] <= tip.height and tree.get_ancestor(tip, block["height"]).hash == block["hash"]
            report.check_promise("orphaned_send_is_reported", is_kept, {"block": block, **call})
