# The status page under an operator's tasks

## Problem

In a browser, the page failed six of eight tasks of an on-call engineer. The address that `cluster start` prints was a
standby's in half of the starts with two coordinators, and a standby answered 503.

## Any coordinator's address

| Option | Outcome |
| --- | --- |
| Redirect with 307 | Not built. `curl` and browsers drop `Authorization` on a redirect to another origin, and the client must be able to resolve the leader's name |
| The page calls the leader with CORS | Not built. It helps no script |
| The standby forwards | Chosen. The origin, and with it the token and every link, stays the same |

Three things were not obvious.

- **A paused leader accepts connections.** A forwarded request would wait for the whole read timeout, which must exceed
  `wait_seconds`. The standby sees the leader key five times a second, and shuts the socket down when it changes.
- **A deposed leader becomes a forwarder.** After a pause, its socket holds requests that their clients have long repeated
  elsewhere. It used to refuse them, and `test_paused_leader_is_deposed_and_its_pending_requests_have_no_effect` relies on
  that. Whether it knows the new leader when it reads them is a race, so that cannot be the rule. `TCP_INFO` gives the time since
  the kernel received the request, and one older than 2 s, the shortest election timeout, is answered with 503.
- **A wildcard `api_address` names no host.** The default for `advertised_api_address` is the machine's host name, which the
  certificate of an existing cluster may lack. The standby therefore checks only the issuer, as the transport does.

Forwarding does not help a tab whose own coordinator has died. Each coordinator lists its address in etcd under a lease.
When the page cannot reach its origin, it probes the others, and navigates to the first that answers, with the job and
the token in the fragment. The probe also fails if the browser does not trust the certificate for that name, so the tab never
ends on an error page. The price is `connect-src *` in the content security policy. A link to a dead machine stays dead;
only a DNS name or a load balancer in front of the coordinators changes that.

## Refresh

Every refresh replaced each table, so a click whose press and release straddled it went nowhere. Pausing the refresh during
an interaction would show old data without saying so. `updateChildren()` merges the new tree into the old one, with rows
identified by their first cell. Only a text node that is selected keeps its old value.

## Phones

The chart had a `viewBox` of 640 units, which scaled its labels to 5 px. It is now drawn in pixels. Wrapping long names
was enough at 1,400 px. At 390 px a screenshot showed that six columns do not fit even with short names, so rows wrap there.

## The locked tab

A token with a character outside Latin-1, such as a typographic quote, made `fetch` throw before any request. The page took
that for a network error, kept the token and hid the form.
