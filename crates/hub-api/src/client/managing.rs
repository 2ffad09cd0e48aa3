//! Commands, of which a copy may reach the hub long after their sender has moved on.

use std::time::Duration;

use rushes_ledger::limits::TICKET_TERM;
use rushes_ledger::{Action, Position, Refusal};
use rushes_wire::Priority;
use tokio::time::{Instant, sleep};

use super::{HubClient, LEADERLESS_RETRY_DELAY};
use crate::HubError;
use crate::protocol::{Request, Response};

/// For this long a command that others have overtaken is sent again.
const MAX_OVERTAKEN_TIME: Duration = Duration::from_secs(120);

impl HubClient {
    /// Once a copy has been sent, only a verdict is anything but [`HubError::Unknown`].
    pub async fn manage(&self, action: Action) -> Result<Position, HubError> {
        self.connection().await?;
        let mut is_sent = false;
        match self.repeat_command(action, &mut is_sent).await {
            Err(cause) if is_sent && cause.is_transient() => {
                Err(HubError::Unknown(cause.to_string()))
            }
            reply => reply,
        }
    }

    /// A command that got no answer is repeated until no copy of it can enter the log any more.
    async fn repeat_command(
        &self,
        action: Action,
        is_sent: &mut bool,
    ) -> Result<Position, HubError> {
        let mut send = |ticket| {
            *is_sent = true;
            let (action, user) = (action.clone(), self.user.clone());
            self.request_position(Request::Manage { action, user, ticket })
        };
        if action.subject(self.machine).is_none() {
            return send(None).await;
        }
        let (id, began) = (rand::random(), Instant::now());
        let mut expiry = began;
        loop {
            let reply = match self.request(Request::Ticket { id }, Priority::Waiting).await {
                Ok(Response::Ticket(ticket)) => {
                    expiry = Instant::now() + TICKET_TERM;
                    send(Some(ticket)).await
                }
                other => other.and(Err(HubError::wrong_reply())),
            };
            match reply {
                Err(HubError::Refused(Refusal::Late)) if began.elapsed() < MAX_OVERTAKEN_TIME => {}
                Err(HubError::Offline(_) | HubError::Unavailable(_) | HubError::NotLeader(_))
                    if Instant::now() < expiry =>
                {
                    sleep(LEADERLESS_RETRY_DELAY).await
                }
                reply => return reply,
            }
        }
    }
}
