// A host that has obeyed a later leader ends the present term, since the store must have gone back.
// These proofs keep a host from ending terms by merely saying so.
#pragma once

#include "base/ids.h"
#include "io/net/tls.h"
#include "wire/control.pb.h"

namespace ferry::controller {

wire::TermProof prove_term(const net::Credentials& credentials, const CellId& cell, Term term,
                           const std::string& term_name);

// Whether a controller signed `shown`, for a later term than ours or as another leader of ours.
bool supersedes(const net::Credentials& credentials, const CellId& cell,
                const wire::TermProof& shown, const wire::TermProof& ours);

}  // namespace ferry::controller
