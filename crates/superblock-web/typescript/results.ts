// The objects that the commands print with `--json`, with their fields in camel case. `docs/commands.md` explains them.

export interface BlockId {
  hash: string;
  height: number;
}

export interface BlockReference extends BlockId {
  /** The chain's total work, as a decimal number. */
  work: string;
}

export type NetworkFailure = "no_network" | "no_entry";
export type SendStatus = "not_sent" | "unknown" | "pending" | "confirmed" | "orphaned";
export type PaymentStatus = "confirmed" | "pending" | "not_found" | "unknown";

/** A step of a running call. It has no tip, because none is verified yet. */
export interface Progress {
  phase: "connecting" | "verifying" | "confirming" | "saving";
  answeredPeerCount: number;
  receivedByteCount: number;
  networkFailure: NetworkFailure | null;
  /** Set when busy nodes have told the call to wait for so long. */
  expectedWaitMs: number | null;
}

/** A chain's best argument after a fork point. */
export interface Score {
  level: number;
  count: number;
  weight: string;
  committedWork: string;
}

export interface PeerSummary {
  peer: string;
  outcome: "agreed" | "behind" | "ahead" | "lighter" | "wrong_reply" | "silent" | "syncing" | "undecided";
  /** Its claim, which may be false. */
  tip: BlockReference | null;
  cause: string | null;
  fork: { forkPoint: BlockReference; forkLevel: number; adoptedScore: Score; peerScore: Score | null } | null;
  sampleCount: number;
  headerCount: number;
}

/** A stored transaction. Each sync checks it, and resends it when that is due. */
export interface SentPayment {
  id: string;
  status: SendStatus;
  block: BlockId | null;
  confirmationCount: number | null;
  isStable: boolean;
  attemptCount: number;
}

interface SyncDetails {
  retryAfterMs: number | null;
  networkFailure: NetworkFailure | null;
  stalledPeers: string[];
  /** Set, once, if the state was corrupt, deleted or restored. */
  stateRecovery: string | null;
  saveError: string | null;
  headerCount: number;
  byteCount: number;
  roundTripCount: number;
  queuedMs: number;
  elapsedMs: number;
  askedPeerCount: number;
  answeredPeerCount: number;
  carrier: "websocket" | null;
  listVersion: number;
  isAttested: boolean;
  excludedPeers: string[];
  peers: PeerSummary[];
  sends: SentPayment[];
}

export interface VerifiedSync extends SyncDetails {
  status: "verified";
  reason: null;
  message: null;
  canRetry: null;
  tip: BlockReference;
  tipTimestamp: number;
  stableTip: BlockReference;
  previousTip: BlockReference | null;
  /** Reported once: confirm again every payment above `commonBlock`. */
  reorg: { orphanedTip: BlockReference; commonBlock: BlockReference } | null;
}

export interface UndecidedSync extends SyncDetails {
  status: "undecided";
  /** A code such as `deadline` or `unattested`. Later releases may add codes. */
  reason: string;
  message: string;
  canRetry: boolean;
  tip: null;
  tipTimestamp: null;
  stableTip: null;
  previousTip: null;
  reorg: null;
}

export type SyncResult = VerifiedSync | UndecidedSync;

export interface SendResult {
  status: "accepted" | "not_accepted" | "unknown";
  paymentStatus: SendStatus;
  isWithdrawn: boolean;
  reason: string | null;
  retryAfterMs: number | null;
  stateRecovery: string | null;
  /** If set, the transaction may be unsent and unstored, so send the same bytes again. */
  saveError: string | null;
  id: string;
  acceptedPeerCount: number;
  askedPeerCount: number;
  refusals: { peer: string; reason: string; message: string }[];
  networkFailure: NetworkFailure | null;
  byteCount: number;
  queuedMs: number;
  elapsedMs: number;
}

export interface Payment {
  id: string;
  status: PaymentStatus;
  block: BlockReference | null;
  blockTimestamp: number | null;
  confirmationCount: number | null;
  askedPeerCount: number;
  answeredPeerCount: number;
}

export interface ConfirmResult extends Omit<Payment, "id" | "status"> {
  status: "confirmed" | "unconfirmed";
  paymentStatus: PaymentStatus;
  reason: string | null;
  proofByteCount: number | null;
  payments: Payment[];
  byteCount: number;
  sync: SyncResult;
}

export interface PaymentsResult {
  /** One for each id, in order. */
  payments: Payment[];
  sync: SyncResult;
}

export interface BlocksResult {
  /** One for each block, in order. After `orphaned`, confirm its payments again. */
  blocks: { block: BlockId; status: "on_chain" | "orphaned" | "unknown"; confirmationCount: number | null }[];
  sync: SyncResult;
}

export type FollowUpdate = SyncResult & {
  /** Every watched payment. */
  payments: Payment[];
  /** The changes since the last update. */
  events: { id: string; kind: "confirmed" | "reorged"; block: BlockId }[];
};

/** The last verified tip. The network may since have replaced it. */
export interface StoredTip {
  tip: BlockReference;
  tipTimestamp: number;
  ageMs: number;
}
