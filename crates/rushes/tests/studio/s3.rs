//! A store on an S3 bucket.
