//! Runs a [`StateMachine`] on a [`Session`]. It reads the sockets in bounded passes, so that none starves another or a timer.

use std::{
    future::poll_fn,
    io, mem,
    pin::pin,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::FutureExt;
use superblock_client_core::{
    sync::{ConnectionId, Input, SUSPENSION_THRESHOLD, StateMachine},
    wallet::Flag,
};
use tokio::task::{coop::unconstrained, yield_now};

use super::session::{Event, Session};

/// The most datagrams in one pass. It exceeds what the default receive buffers of both sockets hold.
const DATAGRAM_LIMIT: usize = 4096;

impl Session {
    /// Runs `machine` until it has an outcome, and then closes its connections.
    pub(super) async fn drive_machine<M: StateMachine>(
        &mut self,
        mut machine: M,
        interruption: &Flag,
    ) -> M::Outcome {
        let (start, mut now) = (self.environment.clock.get_elapsed_time(), Duration::ZERO);
        self.reported_byte_count = self.stream_counter.received_byte_count();
        let mut interruption = pin!(interruption.wait_until_set().fuse());
        loop {
            while let Some(action) = machine.poll_action() {
                self.perform_action(action);
            }
            if let Some(outcome) = machine.poll_outcome() {
                self.connections.clear();
                // A datagram that has left its socket can still bring a claim.
                self.events.retain(|event| matches!(event, Event::Datagram(_)));
                (self.read_pass, self.proxy) = Default::default();
                self.directory.cancel_lookups();
                return outcome;
            }
            let timeout = machine.poll_timeout().saturating_sub(now);
            let event = tokio::select! {
                biased;
                () = &mut interruption => Event::Other(Input::Interruption),
                event = self.read_event(timeout, |connection| machine.get_read_limit(connection)) => event,
            };
            let bytes;
            let input = match event {
                Event::Datagram(datagram) => {
                    bytes = datagram;
                    Input::Datagram(&bytes)
                }
                Event::Message(connection, message) => {
                    bytes = message;
                    Input::Message(connection, &bytes)
                }
                Event::Other(input) => input,
            };
            let wake_time = now.saturating_add(timeout);
            now = self.environment.clock.get_elapsed_time().saturating_sub(start);
            self.has_been_suspended |= now.saturating_sub(wake_time) > SUSPENSION_THRESHOLD;
            machine.handle_input(now, input);
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Returns the next event, which is [`Input::Timeout`] if none occurs within `timeout`.
    pub(super) async fn read_event(
        &mut self,
        timeout: Duration,
        get_read_limit: impl Fn(ConnectionId) -> usize,
    ) -> Event {
        let mut timer = pin!(tokio::time::sleep(timeout));
        // Without `unconstrained`, a socket looks empty once the task has used its budget.
        let read = poll_fn(|context| Poll::Ready(self.continue_pass(context, &get_read_limit)));
        if let Some(event) = unconstrained(read).await {
            return event;
        }
        if timeout.is_zero() && mem::take(&mut self.read_pass.allows_timeout) {
            return Event::Other(Input::Timeout);
        }
        // The runtime learns only between tasks that a socket has become readable.
        yield_now().await;
        unconstrained(poll_fn(|context| match self.start_pass(context, &get_read_limit) {
            None if !timeout.is_zero() && timer.as_mut().poll(context).is_pending() => Poll::Pending,
            input => Poll::Ready(Event::Other(input.unwrap_or(Input::Timeout))),
        }))
        .await
    }

    /// Returns the [`Input::ReadPass`], unless this pass and the previous one are both empty.
    fn start_pass(
        &mut self,
        context: &mut Context<'_>,
        get_read_limit: impl Fn(ConnectionId) -> usize,
    ) -> Option<Input<'static>> {
        self.check_proxy(context);
        let interrupted_connections = self.check_routes();
        self.read_pass.failing_connections =
            mem::replace(&mut self.read_pass.interrupted_connections, interrupted_connections);
        self.read_pass.remaining_datagram_count = DATAGRAM_LIMIT;
        self.read_pass.connections = self.connections.iter().map(|(id, _)| *id).collect();
        let event = self.continue_pass(context, get_read_limit);
        let has_backlog = event.is_some() || !self.read_pass.interrupted_connections.is_empty();
        if let Some(event) = event {
            self.events.push_front(event);
        }
        self.read_pass.allows_timeout = has_backlog;
        let had_backlog = mem::replace(&mut self.read_pass.has_backlog, has_backlog);
        (has_backlog || had_backlog).then_some(Input::ReadPass { has_backlog })
    }

    /// Reads at most one message, because handling it can change the read limits. Returns `None` at the end of the pass.
    fn continue_pass(
        &mut self,
        context: &mut Context<'_>,
        get_read_limit: impl Fn(ConnectionId) -> usize,
    ) -> Option<Event> {
        while let Poll::Ready(result) =
            self.directory.poll_lookups(context, &self.budget.tickets, &self.role_indexes[1])
        {
            self.finish_lookup(result);
        }
        let is_pending = self.directory.has_pending_lookup();
        self.contact_log
            .send_if_modified(|log| mem::replace(&mut log.has_pending_lookup, is_pending) != is_pending);
        let pending = self.directory.take_pending_lookups();
        self.events
            .extend(pending.map(|endpoint| Event::Other(Input::Lookup { endpoint, is_pending: true })));
        if self.events.is_empty() && self.read_pass.remaining_datagram_count > 0 {
            self.read_datagram(context);
        }
        while self.events.is_empty()
            && let Some(&id) = self.read_pass.connections.front()
        {
            if !self.read_connection(context, id, get_read_limit(id)) {
                self.read_pass.connections.pop_front();
            }
        }
        self.report_bytes(None);
        self.events.pop_front()
    }

    fn read_datagram(&mut self, context: &mut Context<'_>) {
        let poll = self.datagram_socket.as_mut().map(|socket| socket.poll_datagram(context));
        if let Some(Poll::Ready((_, datagram))) = poll {
            self.read_pass.remaining_datagram_count -= 1;
            self.datagram_byte_count += datagram.len() as u64;
            self.has_received_datagram = true;
            self.events.push_back(Event::Datagram(datagram));
        } else {
            self.read_pass.remaining_datagram_count = 0;
        }
        if self.read_pass.remaining_datagram_count == 0
            && self.datagram_socket.as_mut().is_some_and(|socket| socket.take_overflow())
        {
            self.report_overflow();
        }
    }

    /// Passes the queued datagrams to `on_datagram`.
    pub(super) async fn drain_datagrams(&mut self, mut on_datagram: impl FnMut(&[u8])) {
        for event in self.events.drain(..) {
            if let Event::Datagram(datagram) = event {
                on_datagram(&datagram);
            }
        }
        let Some(socket) = &mut self.datagram_socket else { return };
        yield_now().await;
        for _ in 0..DATAGRAM_LIMIT {
            let poll = unconstrained(poll_fn(|context| Poll::Ready(socket.poll_datagram(context)))).await;
            let Poll::Ready((_, datagram)) = poll else { return };
            on_datagram(&datagram);
        }
    }

    /// The reply of any machine may have been dropped. One that has a connection can answer there, so its flood gains it no time.
    fn report_overflow(&mut self) {
        let mut endpoints = self.accepted.datagram_endpoints.clone();
        for (id, _) in self.connections.iter().filter(|(_, connection)| !connection.is_dialing()) {
            endpoints.remove(&id.endpoint);
        }
        self.events
            .extend(endpoints.into_iter().map(|endpoint| Event::Other(Input::UnsentDatagram(endpoint))));
    }

    fn report_bytes(&mut self, connection: Option<ConnectionId>) {
        let total_count = self.stream_counter.received_byte_count();
        let byte_count = (total_count - mem::replace(&mut self.reported_byte_count, total_count)) as usize;
        self.events.extend((byte_count > 0).then_some(Event::Other(Input::Bytes { connection, byte_count })));
    }

    /// Returns false if the connection `id` is closed or has no complete event.
    fn read_connection(&mut self, context: &mut Context<'_>, id: ConnectionId, read_limit: usize) -> bool {
        self.report_bytes(None);
        let Some((_, connection)) = self.connections.iter_mut().find(|(other, _)| *other == id) else {
            return false;
        };
        let poll = connection.poll_message(context, read_limit);
        self.report_bytes(Some(id));
        match poll {
            Poll::Ready(Ok(None)) => {
                self.accepted.connect_endpoints.insert(id.endpoint);
                self.events.push_back(Event::Other(Input::Connected(id)));
            }
            Poll::Ready(Ok(Some(message))) => {
                self.contact_log.send_if_modified(|log| !mem::replace(&mut log.has_answer, true));
                self.events.push_back(Event::Message(id, message));
            }
            Poll::Ready(Err(error)) => {
                self.contact_log.send_modify(|log| log.record_error(id.endpoint.peer, &error));
                self.fail_connection(id, &error, error.to_string());
            }
            Poll::Pending if self.read_pass.failing_connections.contains(&id) => {
                let error = io::Error::from(io::ErrorKind::NetworkDown).into();
                self.fail_connection(id, &error, "the device has lost its route or its address".to_owned());
            }
            Poll::Pending => return false,
        }
        true
    }
}
