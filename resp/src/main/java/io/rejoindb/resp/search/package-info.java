/** Index definitions, queries and results, as routers and replicas exchange them. */
package io.rejoindb.resp.search;
