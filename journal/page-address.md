# The page's address and its token

## The problem

The token was the first part of the page's path. So an address could not be sent to anybody, and the task that was picked was not in it at all: a reload showed another task.
The background server also left after three missed checks, so a restart of ten seconds killed every link that had been printed.

## Where the token goes

| Option | Why not |
|---|---|
| Stay in the path, with a button that copies a clean link | People copy the address bar. |
| A cookie | A browser sends it to every port of the host, where other people's programs may listen. |
| `sessionStorage` | A link that is opened in a new tab has none. |
| **`localStorage`** | Chosen. Its origin includes the port. |

The price is that the page's own files are now served without the token, since a reload must fetch them before any script can present it. They are the same for every cluster.
A printed link still has the token in its path, and redirects to the page. That also cured the 401 for a link without its last slash.

## When the server leaves

| Option | Why not |
|---|---|
| While any tab holds a request open | A browser allows six connections to a host, so six tabs would block the page. |
| Come back on the same port, with the same token | An open tab would meanwhile hand that token to whoever took the port. |
| **An hour after its last request** | Chosen. A server whose link was never opened still leaves with its cluster. |

## The timeline

Rows had at least two pixels, so a node with thousands of overlapping attempts pushed the others off the canvas. Rows may now share a line of pixels, in which a failure is never covered.

Each fix has a test in a browser, in `crates/cli/tests/cluster/web.rs`. They were not run against the old page.
