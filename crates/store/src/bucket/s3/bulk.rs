//! A bulk deletion that fails is answered with 200, and an error for each key. The S3 library keeps
//! no code of such an error, and panics at one that names a key which it did not send. So it is shown
//! none: the answer gets the status that its error would have had alone.

use futures::future::BoxFuture;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};

const REFUSALS: [&str; 5] =
    ["AccessDenied", "AllAccessDisabled", "InvalidRequest", "MethodNotAllowed", "ObjectLocked"];

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Service(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Service(HttpClient);

impl HttpService for Service {
    fn call<'a: 'b, 'b>(
        &'a self,
        request: HttpRequest,
    ) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
        Box::pin(async move {
            let is_bulk =
                request.uri().query().is_some_and(|it| it.trim_end_matches('=') == "delete");
            let response = self.0.execute(request).await?;
            if !is_bulk || !response.status().is_success() {
                return Ok(response);
            }
            let (mut head, body) = response.into_parts();
            let body = body.bytes().await?;
            let text = String::from_utf8_lossy(&body);
            if text.contains("Error>") {
                let is_refusal = REFUSALS.iter().any(|code| text.contains(&format!(">{code}<")));
                head.status =
                    if is_refusal { 403 } else { 500 }.try_into().expect("each is a status");
            }
            Ok(HttpResponse::from_parts(head, body.into()))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use crate::bucket::s3::{S3, S3Keys, S3Settings};
    use crate::{Hindrance, HindranceKind};

    #[tokio::test]
    async fn y41_an_error_inside_a_bulk_deletions_answer_is_a_refusal_or_a_failure() {
        for (key, code, kind) in [
            ("x", "AccessDenied", HindranceKind::Refused),
            ("", "InternalError", HindranceKind::Unknown),
        ] {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let endpoint = format!("http://{}", listener.local_addr().unwrap());
            let body = format!(
                "<DeleteResult><Error><Key>{key}</Key><Code>{code}</Code><Message>No</Message></Error></DeleteResult>"
            );
            std::thread::spawn(move || {
                let (mut stream, _) = listener.accept().unwrap();
                let mut lines = BufReader::new(stream.try_clone().unwrap()).lines();
                lines.find(|line| line.as_ref().unwrap().is_empty());
                write!(stream, "HTTP/1.1 200 \r\nContent-Length: {}\r\n\r\n{body}", body.len())
                    .unwrap();
                lines.map_while(Result::ok).count()
            });
            let keys =
                S3Keys::from_variables(|name| name.contains("ACCESS_KEY").then(|| "x".into()));
            let (bucket, region) = ("footage".into(), "here".into());
            let s3 =
                S3::open(&S3Settings { endpoint, bucket, region, keys: keys.unwrap() }).unwrap();
            let hindrance = Hindrance::of(&s3.delete(&["x".into()]).await.unwrap_err());
            assert!(hindrance.kind == kind && hindrance.cause.contains(code), "{hindrance}");
        }
    }
}
