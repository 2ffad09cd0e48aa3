//! Long lists, a page at a time.

use maud::{Markup, html};
use rushes_hub_api::Paged;
use rushes_ledger::{Cursor, Query};
use serde::Deserialize;

use crate::error::PageResult;
use crate::sessions::Visitor;

pub const PAGE_ROWS: usize = 100;

/// The hub's cursors only lead forwards, so a page is found by counting from the start.
#[derive(Clone, Copy, Deserialize)]
pub struct Paging {
    /// From 1.
    page: Option<std::num::NonZeroU16>,
}

impl Paging {
    fn number(self) -> usize {
        self.page.map_or(1, |page| page.get().into())
    }

    pub fn rows_before(self) -> usize {
        (self.number() - 1) * PAGE_ROWS
    }

    /// This page's items, and the links to its neighbours.
    pub async fn fetch<T: Paged>(
        self,
        visitor: &Visitor,
        query: impl Fn(Cursor) -> Query,
    ) -> PageResult<(Vec<T>, Markup)> {
        let items = visitor.hub.query_pages(self.rows_before() + PAGE_ROWS + 1, query).await?;
        Ok(self.cut(items, ""))
    }

    /// `parameters` are those that the links must keep, ending in `&`.
    pub fn cut<T>(self, all: Vec<T>, parameters: &str) -> (Vec<T>, Markup) {
        let mut rest = all.into_iter().skip(self.rows_before());
        let items = rest.by_ref().take(PAGE_ROWS).collect();
        (items, self.links(rest.next().is_some(), parameters))
    }

    pub fn links(self, has_more: bool, parameters: &str) -> Markup {
        let number = self.number();
        html! {
            @if number > 1 || has_more {
                nav.pages aria-label="Pages" {
                    @if number > 1 { a href={ "?" (parameters) "page=" (number - 1) } { "Previous page" } }
                    span.dim { "Page " (number) }
                    @if has_more { a href={ "?" (parameters) "page=" (number + 1) } { "Next page" } }
                }
            }
        }
    }
}
