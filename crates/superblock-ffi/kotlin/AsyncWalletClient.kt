package superblock

import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.DelicateCoroutinesApi
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.ExperimentalCoroutinesApi
import kotlinx.coroutines.async
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow

private const val DEFAULT_TIMEOUT_MS = 45000u

/** The calls of [client] as main-safe suspending functions. Cancelling the coroutine cancels the call. */
class AsyncWalletClient(
    val client: WalletClient,
) {
    /** See [WalletClient.sync]. */
    suspend fun sync(timeoutMs: UInt = DEFAULT_TIMEOUT_MS): SyncResult = runCall { client.sync(timeoutMs, it) }

    /** See [WalletClient.send]. */
    suspend fun send(
        transaction: ByteArray,
        timeoutMs: UInt = DEFAULT_TIMEOUT_MS,
    ): SendResult {
        var status: SendStatus? = null
        try {
            return runCall { cancellation -> client.send(transaction, timeoutMs, cancellation).also { status = it.status } }
        } catch (error: CancellationException) {
            // A cancelled send must stay stored, also if the call had just discarded it.
            if (status == SendStatus.NOT_SENT) {
                runCall { cancellation -> client.send(transaction, timeoutMs, cancellation.apply { cancel() }) }
            }
            throw error
        }
    }

    /** See [WalletClient.listSends]. */
    suspend fun listSends(): List<SentPayment> = runCall { client.listSends() }

    /** See [WalletClient.withdrawSend]. */
    suspend fun withdrawSend(transactionId: String): SentPayment? = runCall { client.withdrawSend(transactionId) }

    /** See [WalletClient.confirm]. */
    suspend fun confirm(
        transactionId: String,
        timeoutMs: UInt = DEFAULT_TIMEOUT_MS,
    ): PaymentResult = runCall { client.confirm(transactionId, timeoutMs, it) }

    /** See [WalletClient.confirmMany]. */
    suspend fun confirmMany(
        transactionIds: List<String>,
        timeoutMs: UInt = DEFAULT_TIMEOUT_MS,
    ): PaymentsResult = runCall { client.confirmMany(transactionIds, timeoutMs, it) }

    /** See [WalletClient.checkBlocks]. */
    suspend fun checkBlocks(
        blocks: List<BlockId>,
        timeoutMs: UInt = DEFAULT_TIMEOUT_MS,
    ): BlocksResult = runCall { client.checkBlocks(blocks, timeoutMs, it) }
}

/** Returns the updates as a flow that never completes. Each update goes to one collector. */
fun Follower.asFlow(): Flow<FollowUpdate> = flow { while (true) emit(runCall(::waitForUpdate)) }

// The call starts even in a cancelled coroutine, so that a cancelled send is stored.
@OptIn(DelicateCoroutinesApi::class, ExperimentalCoroutinesApi::class)
private suspend fun <T> runCall(call: (Cancellation) -> T): T =
    Cancellation().use { cancellation ->
        coroutineScope {
            // A thrown `WalletException.Cancelled` would fail the parent job instead of cancelling this one.
            val result = async(Dispatchers.IO, CoroutineStart.ATOMIC) { runCatching { call(cancellation) } }
            try {
                result.await().getOrThrow()
            } finally {
                cancellation.cancel()
            }
        }
    }
