# One token, two SQL passwords

## The problem

Three requirements pull against each other. `anabranch url` must print a password, but the catalog should not store one.
Gateways must check logins while the catalog is down. And nothing in the branch cluster may open production, although an
administrator logs in to both.

## Options

| option | why not |
| --- | --- |
| The token is the SQL password, with one SCRAM verifier | Whoever holds a verifier and sees one login recovers the client key (RFC 5802, section 9), and could then log in to production |
| The same password with a different salt on each cluster | A taken-over branch gateway can ask for the password in clear text, and clients send it by default |
| Separate stored passwords | `url` would need them in recoverable form |
| Gateways ask the catalog, and cache on disk | A new gateway could not start while the catalog is down, and gateways would hold state |

## The choice

Each password is an HMAC of the token under the cluster's name. The catalog derives it from the token that the caller of `url`
has just presented, and stores only the token's hash and the two verifiers. Each cluster's shards hold that cluster's
verifiers, and gateways read them there.

The cost is that users cannot choose a password, and that a user has one token at a time. To rotate an application's secret
with no gap, add a second user, move the application over, and remove the first.
