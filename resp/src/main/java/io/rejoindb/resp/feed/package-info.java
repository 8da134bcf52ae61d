/** The values of the change feed, and their form in the reply of {@code RJ.CHANGES}. */
package io.rejoindb.resp.feed;
