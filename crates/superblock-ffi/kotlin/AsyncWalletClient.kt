package superblock

import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.DelicateCoroutinesApi
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.ExperimentalCoroutinesApi
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.FlowCollector
import kotlinx.coroutines.launch
import kotlinx.coroutines.suspendCancellableCoroutine
import kotlinx.coroutines.withContext
import kotlin.coroutines.resume

private const val DEFAULT_TIMEOUT_MS = 45000u

/** The calls of [client] as main-safe suspending functions. Cancelling the coroutine cancels the call. */
class AsyncWalletClient(
    val client: WalletClient,
) {
    /** See [WalletClient.sync]. */
    suspend fun sync(timeoutMs: UInt = DEFAULT_TIMEOUT_MS): SyncResult = runCall(client::restoreResult) { client.sync(timeoutMs, it) }

    /** See [WalletClient.getStoredTip]. */
    suspend fun getStoredTip(): StoredTip? = runCall { client.getStoredTip() }

    /** See [WalletClient.importPeerList]. */
    suspend fun importPeerList(peerList: ByteArray): Boolean = runCall { client.importPeerList(peerList, it) }

    /**
     * See [WalletClient.send]. A cancelled first attempt returns its result, and so does a cancelled send with `saveError`.
     * An enclosing `withTimeout` still discards that result, and its exception permits no other payment.
     */
    suspend fun send(
        transaction: ByteArray,
        timeoutMs: UInt = DEFAULT_TIMEOUT_MS,
        isFirstAttempt: Boolean = false,
    ): SendResult =
        runCall(
            undo = { client.restoreSend(transaction, it) },
            overridesCancellation = { isFirstAttempt || it.getOrNull()?.saveError != null },
            completeOutcome = { completeSend(transaction, it) },
        ) {
            client.send(transaction, timeoutMs, it, isFirstAttempt)
        }

    // A first attempt can have ended before its cancellation, which must store it or leave a notice.
    private fun completeSend(
        transaction: ByteArray,
        outcome: Result<SendResult>,
    ): SendResult {
        if (outcome.exceptionOrNull() !is WalletException.StateFile) {
            val result = outcome.getOrThrow()
            client.restoreSend(transaction, result.copy(status = SendStatus.UNKNOWN))
            if (result.status != SendStatus.NOT_SENT) return result
        }
        return Cancellation().use {
            it.cancel()
            client.send(transaction, 0u, it, true)
        }
    }

    /** See [WalletClient.listSends]. */
    suspend fun listSends(): List<SentPayment> = runCall { client.listSends() }

    /** See [WalletClient.withdrawSend]. */
    suspend fun withdrawSend(transactionId: String): SentPayment? = runCall { client.withdrawSend(transactionId) }

    /** See [WalletClient.resumeSend]. */
    suspend fun resumeSend(transaction: ByteArray): SentPayment = runCall { client.resumeSend(transaction) }

    /** See [WalletClient.confirm]. */
    suspend fun confirm(
        transactionId: String,
        timeoutMs: UInt = DEFAULT_TIMEOUT_MS,
    ): PaymentResult = runCall({ client.restoreResult(it.sync) }) { client.confirm(transactionId, timeoutMs, it) }

    /** See [WalletClient.confirmMany]. */
    suspend fun confirmMany(
        transactionIds: List<String>,
        timeoutMs: UInt = DEFAULT_TIMEOUT_MS,
    ): PaymentsResult = runCall({ client.restoreResult(it.sync) }) { client.confirmMany(transactionIds, timeoutMs, it) }

    /** See [WalletClient.checkBlocks]. */
    suspend fun checkBlocks(
        blocks: List<BlockId>,
        timeoutMs: UInt = DEFAULT_TIMEOUT_MS,
    ): BlocksResult = runCall({ client.restoreResult(it.sync) }) { client.checkBlocks(blocks, timeoutMs, it) }
}

/** Returns the updates as a flow that never completes. Each update goes to one collector. */
fun Follower.asFlow(): Flow<FollowUpdate> =
    // The `flow` builder would discard an update if the coroutine were cancelled just before `emit`.
    object : Flow<FollowUpdate> {
        override suspend fun collect(collector: FlowCollector<FollowUpdate>) {
            while (true) collector.emit(runCall(::restoreUpdate, call = ::waitForUpdate))
        }
    }

// The call starts even in a cancelled coroutine, so that a cancelled send is stored.
// `undo` gets a result that the cancellation discards. An outcome that `overridesCancellation` accepts
// goes to `completeOutcome` instead, because an enclosing `withTimeout` can still discard it.
@OptIn(DelicateCoroutinesApi::class, ExperimentalCoroutinesApi::class)
private suspend fun <T> runCall(
    undo: (T) -> Unit = {},
    overridesCancellation: (Result<T>) -> Boolean = { false },
    completeOutcome: (Result<T>) -> T = { it.getOrThrow() },
    call: (Cancellation) -> T,
): T {
    var outcome: Result<T>? = null
    try {
        return Cancellation().use { cancellation ->
            coroutineScope {
                suspendCancellableCoroutine<Result<T>> { continuation ->
                    // It throws if another thread has meanwhile ended the call and closed `cancellation`.
                    continuation.invokeOnCancellation { runCatching { cancellation.cancel() } }
                    launch(Dispatchers.IO, CoroutineStart.ATOMIC) {
                        // A thrown `WalletException.Cancelled` would fail the parent job instead of cancelling this one.
                        continuation.resume(runCatching { call(cancellation) }.also { outcome = it })
                    }
                }.getOrThrow()
            }
        }
    } catch (error: CancellationException) {
        val keptOutcome =
            withContext(NonCancellable) {
                withContext(Dispatchers.IO) {
                    val accepted = outcome?.takeIf(overridesCancellation)
                    if (accepted == null) outcome?.mapCatching(undo)
                    accepted?.let { runCatching { completeOutcome(it) } }
                }
            }
        return (keptOutcome ?: throw error).getOrThrow()
    }
}
