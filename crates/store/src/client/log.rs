//! The hub's calls for its log. [`crate::Bucket`] says what each does.

use bytes::Bytes;
use rushes_wire::Message;

use super::{StoreClient, StoreError, stored};
use crate::protocol::{Fullness, LogRequest, LogSurvey, Logged, Request, Response};

impl StoreClient {
    pub async fn append_segment(&self, number: u64, bytes: Bytes) -> Result<Logged, StoreError> {
        self.ask(|| Request::Log(LogRequest::Append(number)), bytes, logged).await
    }

    pub async fn read_segment(&self, number: u64) -> Result<Logged, StoreError> {
        self.ask(|| Request::Log(LogRequest::Read(number)), Bytes::new(), logged).await
    }

    pub async fn fetch_segment(&self, number: u64) -> Result<Option<Bytes>, StoreError> {
        match self.ask(|| Request::Log(LogRequest::Fetch(number)), Bytes::new(), logged).await? {
            Logged::Found(bytes) => Ok(Some(bytes)),
            _ => Ok(None),
        }
    }

    pub async fn survey_log(&self) -> Result<LogSurvey, StoreError> {
        let survey = |reply: Message<Response>| match reply.head {
            Response::LogSurvey(survey) => Ok(survey),
            other => Err(other),
        };
        self.ask(|| Request::Log(LogRequest::Survey), Bytes::new(), survey).await
    }

    pub async fn fullness(&self) -> Result<Option<Fullness>, StoreError> {
        let fullness = |reply: Message<Response>| match reply.head {
            Response::Fullness(fullness) => Ok(fullness),
            other => Err(other),
        };
        self.ask(|| Request::Log(LogRequest::Fullness), Bytes::new(), fullness).await
    }

    pub async fn trim_log(&self, kept: u64) -> Result<(), StoreError> {
        self.ask(|| Request::Log(LogRequest::Trim { kept }), Bytes::new(), stored).await
    }
}

fn logged(reply: Message<Response>) -> Result<Logged, Response> {
    match reply.head {
        Response::Object => Ok(Logged::Found(reply.payload)),
        Response::Logged(logged) => Ok(logged),
        other => Err(other),
    }
}
